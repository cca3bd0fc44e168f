apiVersion: 1
providers:
  - name: Kestrel
    options:
      path: /etc/grafana/dashboards
