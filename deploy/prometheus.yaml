# Scrapes every server of kubernetes.yaml. Any bearer token may read /metrics, which lists only the
# queues that the token may use.
rule_files: [prometheus-alerts.yaml]
scrape_configs:
  - job_name: wayline
    scrape_interval: 15s
    scheme: https
    authorization: {credentials_file: /etc/wayline/token}
    tls_config:
      ca_file: /etc/wayline/ca.crt
      # The targets are pod addresses, which the certificate does not name.
      server_name: wayline.default.svc
    dns_sd_configs:
      - names: [_api._tcp.wayline-servers.default.svc.cluster.local]
