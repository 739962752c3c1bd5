# Workers that run /app/job once for each task of the queue "jobs".
#
# Build the image from Wayline's, with your job added, and create the secret:
#   kubectl create secret generic wayline-worker --from-file=token --from-file=ca.crt
apiVersion: apps/v1
kind: Deployment
metadata:
  name: wayline-worker
spec:
  replicas: 10
  selector:
    matchLabels: {app: wayline-worker}
  template:
    metadata:
      labels: {app: wayline-worker}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # On SIGTERM, running jobs get one grace period to finish and another to exit. Their tasks
      # then go back to the queue, which needs the remaining time.
      terminationGracePeriodSeconds: 150
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: registry.example.com/my-job:1
          command: [wayline, work]
          args:
            - --endpoints=wayline.default.svc:7400
            - --bearer-token-file=/etc/wayline/token
            - --tls-ca=/etc/wayline/ca.crt
            - --concurrency=4
            - --task-timeout=1h
            - --grace-period=60s
            - jobs
            - /app/job
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secrets, mountPath: /etc/wayline, readOnly: true}
            # Holds each task's state and follow-up files.
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: secrets
          secret: {secretName: wayline-worker}
        - name: tmp
          emptyDir: {}
