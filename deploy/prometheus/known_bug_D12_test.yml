# Expected to fail while D12 is open. Once it is fixed, this belongs in alerts_test.yml.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  # A batch goes stale only after 26 minutes. The replica rebases within seconds of its start,
  # which is before the next scrape, so the first sample after the outage is already 1.
  - name: the operator is down for an hour, and rebases as it comes back
    interval: 15s
    input_series:
      - { series: 'kestrel_sequencer_rebases_total{why="stale"}', values: 0x19 stale _x239 1x40 }
    alert_rule_test:
      - eval_time: 68m
        alertname: KestrelRebased
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: "The sequencer has run confirmed payments again, and may have dropped some."
              runbook: docs/runbook.md#kestrelrebased
