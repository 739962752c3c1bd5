# Three servers on one bucket. No pod of this file has been run; see docs/operations.md.
#
# Set the image, the bucket, the region and the claim's storage class, give the service account
# access to the bucket, and create the secret. The certificate must name wayline.default.svc.
#   kubectl create secret generic wayline --from-file=tokens.json --from-file=peer-secret \
#     --from-file=tls.crt --from-file=tls.key --from-file=ca.crt
#
# Run `wayline init --store ...` once for a new bucket. Do not make it an init container: that
# would turn a mistyped prefix or an emptied bucket into a new cluster, which grants held keys.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: wayline
---
# Lets new pods detect that the store went back while no server ran. All servers share it, so it
# needs a storage class with ReadWriteMany. Never restore it together with the store.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: wayline-state
spec:
  accessModes: [ReadWriteMany]
  resources:
    requests: {storage: 1Gi}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: wayline
spec:
  replicas: 3
  # A new server is ready once it has warmed up and taken its roots, so the old one serves until then.
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {app: wayline}
  template:
    metadata:
      labels: {app: wayline}
    spec:
      serviceAccountName: wayline
      # A service named wayline would otherwise add variables with the server's own prefix.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      securityContext:
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      # The default of 5 would try every search domain before the store's name.
      dnsConfig:
        options: [{name: ndots, value: "2"}]
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: wayline}
      containers:
        - name: server
          image: registry.example.com/wayline:0.6.0
          ports:
            - {name: api, containerPort: 7400}
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            - {name: WAYLINE_STORE, value: "s3://example-bucket/wayline"}
            - {name: WAYLINE_STORE_REGION, value: us-east-1}
            # Port forwarding connects to loopback. This address covers IPv6 too.
            - {name: WAYLINE_LISTEN, value: "0.0.0.0:7400"}
            - {name: WAYLINE_ADVERTISE, value: "[$(POD_IP)]:7400"}
            - {name: WAYLINE_TOKEN_FILE, value: /etc/wayline/tokens.json}
            - {name: WAYLINE_PEER_SECRET_FILE, value: /etc/wayline/peer-secret}
            - {name: WAYLINE_TLS_CERT, value: /etc/wayline/tls.crt}
            - {name: WAYLINE_TLS_KEY, value: /etc/wayline/tls.key}
            - {name: WAYLINE_TLS_CA, value: /etc/wayline/ca.crt}
            - {name: WAYLINE_TLS_PEER_NAME, value: wayline.default.svc}
            - {name: WAYLINE_STATE_DIRECTORY, value: /var/lib/wayline}
            # Without a CPU limit, the default would be the node's core count.
            - {name: WAYLINE_THREADS, value: "4"}
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          # There is no liveness probe: a restart cannot repair an unreachable store, and a server
          # that runs out of memory exits.
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          securityContext:
            runAsNonRoot: true
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secrets, mountPath: /etc/wayline, readOnly: true}
            - {name: state, mountPath: /var/lib/wayline}
            # Netty extracts its native libraries here.
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: secrets
          secret: {secretName: wayline}
        - name: state
          persistentVolumeClaim: {claimName: wayline-state}
        - name: tmp
          emptyDir: {}
---
apiVersion: v1
kind: Service
metadata:
  name: wayline
spec:
  selector: {app: wayline}
  ports:
    - {name: api, port: 7400, targetPort: api}
---
# Resolves to every server, so that Prometheus also scrapes those that are not ready.
apiVersion: v1
kind: Service
metadata:
  name: wayline-servers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: wayline}
  ports:
    - {name: api, port: 7400, targetPort: api}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: wayline
spec:
  maxUnavailable: 1
  # An outage of the store makes every pod unready, which must not block the drain of a node.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app: wayline}
