# Put beside this file the four that `kestrel init --topology` wrote: each party's
# authority, and its list of nodes with their role and name.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: kestrel-base
    scheme: https
    tls_config: { ca_file: base-ca.crt }
    file_sd_configs: [{ files: [base-targets.json] }]

  - job_name: kestrel-operator
    scheme: https
    tls_config: { ca_file: operator-ca.crt }
    file_sd_configs: [{ files: [operator-targets.json] }]
