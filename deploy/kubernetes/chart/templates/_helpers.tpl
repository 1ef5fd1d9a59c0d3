{{/* The servers that this release installs, as a JSON array. */}}
{{- define "chainmail.servers" -}}
{{- if not .Values.servers -}}
{{- fail "There are no servers. Add [kubernetes] to cluster.toml, run 'chainmail cluster generate', and give helm -f generated/helm/values.yaml." -}}
{{- end -}}
{{- $chosen := list -}}
{{- $unused := .Values.only -}}
{{- range .Values.servers -}}
{{- $unused = without $unused .name .kind .zone -}}
{{- if or (not $.Values.only) (has .name $.Values.only) (has .kind $.Values.only) (has .zone $.Values.only) -}}
{{- $chosen = append $chosen . -}}
{{- end -}}
{{- end -}}
{{- if $unused -}}
{{- fail (printf "'only' has %v, but no server has such a name, kind or zone." $unused) -}}
{{- end -}}
{{- toJson $chosen -}}
{{- end -}}

{{- define "chainmail.labels" -}}
app.kubernetes.io/name: chainmail
app.kubernetes.io/component: {{ .kind }}
app.kubernetes.io/instance: {{ .name | quote }}
{{- end -}}

{{- define "chainmail.container" -}}
image: {{ .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
terminationMessagePolicy: FallbackToLogsOnError
{{- end -}}
