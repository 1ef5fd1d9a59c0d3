{{- $jobs := dict }}
{{- $metricsPorts := dict }}
{{- range include "chainmail.servers" . | fromJsonArray }}
{{- $_ := set $jobs .job true }}
{{- $_ := set $metricsPorts .kind .metricsPort }}
{{- end }}
{{- range $job, $_ := $jobs }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: chainmail-{{ $job }}
  labels: { app.kubernetes.io/name: chainmail }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: chainmail, chainmail/job: {{ $job }} }
{{- end }}
{{- range $kind, $port := $metricsPorts }}
---
# For Prometheus to find the pods by. Its name is the job's name that alerts.yml expects.
apiVersion: v1
kind: Service
metadata:
  name: chainmail-{{ $kind }}
  labels: { app.kubernetes.io/name: chainmail, app.kubernetes.io/component: {{ $kind }} }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: chainmail, app.kubernetes.io/component: {{ $kind }} }
  ports:
    - { name: metrics, port: {{ int $port }}, targetPort: metrics }
{{- end }}
