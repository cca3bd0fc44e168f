# Put beside this file the four that `kestrel init --topology` wrote: each party's
# authority, and its list of nodes with their role and name.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

# A node that is asked for by its role's name shows its own certificate, whatever it shows browsers.
scrape_configs:
  - job_name: kestrel-base
    scheme: https
    tls_config: { ca_file: base-ca.crt, server_name: base.kestrel.internal }
    file_sd_configs: [{ files: [base-targets.json] }]

  - job_name: kestrel-operator-sequencer
    scheme: https
    tls_config: { ca_file: operator-ca.crt, server_name: sequencer.kestrel.internal }
    file_sd_configs: [{ files: [operator-targets.json] }]
    relabel_configs: [{ source_labels: [role], regex: sequencer, action: keep }]

  - job_name: kestrel-operator-gateway
    scheme: https
    tls_config: { ca_file: operator-ca.crt, server_name: gateway.kestrel.internal }
    file_sd_configs: [{ files: [operator-targets.json] }]
    relabel_configs: [{ source_labels: [role], regex: gateway, action: keep }]

  - job_name: kestrel-operator-follower
    scheme: https
    tls_config: { ca_file: operator-ca.crt, server_name: follower.kestrel.internal }
    file_sd_configs: [{ files: [operator-targets.json] }]
    relabel_configs: [{ source_labels: [role], regex: follower, action: keep }]

  - job_name: kestrel-operator-office
    scheme: https
    tls_config: { ca_file: operator-ca.crt, server_name: office.kestrel.internal }
    file_sd_configs: [{ files: [operator-targets.json] }]
    relabel_configs: [{ source_labels: [role], regex: office, action: keep }]
