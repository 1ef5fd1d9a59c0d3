{{- /* A StatefulSet for each server, since the pods of one set cannot each be held to a zone. */ -}}
{{- range include "chainmail.servers" . | fromJsonArray }}
{{- $job := get $.Values .job }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: chainmail-{{ .name }}
  labels: {{- include "chainmail.labels" . | nindent 4 }}
data:
  {{ .kind }}.toml: {{ toJson .settings }}
---
apiVersion: v1
kind: Service
metadata:
  name: chainmail-{{ .name }}
  labels: {{- include "chainmail.labels" . | nindent 4 }}
  annotations: {{- merge (dict "external-dns.alpha.kubernetes.io/hostname" .host) $.Values.service.annotations | toYaml | nindent 4 }}
spec:
  type: {{ $.Values.service.type }}
  {{- if eq $.Values.service.type "LoadBalancer" }}
  # Saves each message a hop through another machine.
  externalTrafficPolicy: Local
  {{- end }}
  # A server must be reached to join and to catch up, and hands its devices over after it is told to stop.
  publishNotReadyAddresses: true
  selector: {{- include "chainmail.labels" . | nindent 4 }}
  ports:
    - { name: devices, port: {{ int .port }} }
    {{- if .peerPort }}
    - { name: peers, port: {{ int .peerPort }} }
    {{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: chainmail-{{ .name }}
  labels: {{- include "chainmail.labels" . | nindent 4 }}
spec:
  replicas: 1
  serviceName: chainmail-{{ .kind }}
  # Otherwise 'helm upgrade' would restart every server at once. ../roll restarts them in turn.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: {{- include "chainmail.labels" . | nindent 6 }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $job.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: { requests: { storage: {{ quote $job.storage }} } }
  template:
    metadata:
      labels:
        {{- include "chainmail.labels" . | nindent 8 }}
        chainmail/job: {{ .job }}
      annotations:
        chainmail/settings: {{ sha256sum .settings | quote }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      tolerations: {{ toJson $job.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        # Otherwise each start would walk the whole volume, and open the keys to the group.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      {{- $place := deepCopy $job.nodeSelector }}
      {{- if .zone }}
      {{- $_ := set $place $.Values.zoneLabel (get $.Values.zones .zone | default .zone) }}
      {{- end }}
      nodeSelector: {{ toJson $place }}
      {{- /* A server without a zone counts as one by itself, so it shuns its own kind too. */}}
      {{- $shunned := ternary (list) (list .kind) (ne .zone "") }}
      {{- if not $.Values.shareMachines }}
      {{- $shunned = concat $shunned (ternary (list "witness" "authority") (list "node") (eq .kind "node")) }}
      {{- end }}
      {{- if $shunned }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              namespaceSelector: {}
              labelSelector:
                matchLabels: { app.kubernetes.io/name: chainmail }
                matchExpressions:
                  - { key: app.kubernetes.io/component, operator: In, values: {{ toJson $shunned }} }
      {{- end }}
      initContainers:
        - name: join
          {{- include "chainmail.container" $ | nindent 10 }}
          resources: {{ toJson $job.resources }}
          command:
            - bash
            - -c
            - |
              [[ ! -e /token/token ]] || exec /opt/chainmail/chainmail join - --dir /data --no-start </token/token
              [[ ! -e /data/{{ .kind }}.toml ]] || exit 0
              echo "{{ .name }} has not joined on this volume, and the Secret chainmail-tokens has no {{ .name }}.token." >&2
              exit 1
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: tmp, mountPath: /tmp }
            - { name: token, mountPath: /token, readOnly: true }
            {{- if eq .kind "authority" }}
            - { name: account-key, mountPath: /run/chainmail, readOnly: true }
            {{- end }}
      containers:
        - name: server
          {{- include "chainmail.container" $ | nindent 10 }}
          resources: {{ toJson $job.resources }}
          args: [{{ ternary "authority, run" .kind (eq .kind "authority") }}, /etc/chainmail/{{ .kind }}.toml]
          env:
            - { name: CHAINMAIL_JAVA_OPTS, value: {{ quote $job.javaOptions }} }
          envFrom:
            - secretRef: { name: chainmail-{{ .kind }}-env, optional: true }
          ports:
            - { name: devices, containerPort: {{ int .port }} }
            {{- if .peerPort }}
            - { name: peers, containerPort: {{ int .peerPort }} }
            {{- end }}
            - { name: metrics, containerPort: {{ int .metricsPort }} }
          # A large store can take long to open, and killing it would only begin that again.
          startupProbe:
            httpGet: { path: /health, port: metrics }
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: { path: /health, port: metrics }
            timeoutSeconds: 5
            periodSeconds: 10
            failureThreshold: 6
          # It steers no traffic, and only tells the disruption budget when the next server may stop.
          # The 20 s are for devices and links to come back.
          readinessProbe:
            httpGet: { path: /caught-up, port: metrics }
            timeoutSeconds: 2
            periodSeconds: 2
            successThreshold: 10
            failureThreshold: 2
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: tmp, mountPath: /tmp }
            - { name: settings, mountPath: /etc/chainmail, readOnly: true }
            {{- if eq .kind "authority" }}
            - { name: account-key, mountPath: /run/chainmail, readOnly: true }
            {{- end }}
      volumes:
        - { name: tmp, emptyDir: {} }
        - name: token
          secret:
            secretName: chainmail-tokens
            optional: true
            items: [{ key: {{ .name }}.token, path: token }]
        - name: settings
          projected:
            sources:
              - configMap: { name: chainmail-{{ .name }} }
              - secret: { name: chainmail-{{ .kind }}-files, optional: true }
        {{- if eq .kind "authority" }}
        - name: account-key
          secret: { secretName: chainmail-account-key }
        {{- end }}
{{- end }}
