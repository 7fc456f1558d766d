# For `promtool test rules`. The good night comes close to each limit.
rule_files: [../../../../../docs/monitoring/alerts.yml]

tests:
  - name: a good night
    interval: 1m
    input_series:
      - { series: 'decant_controller_leading{instance="one"}', values: 1+0x20 }
      - { series: 'decant_controller_leading{instance="two"}', values: 0+0x20 }
      - { series: 'decant_agent_migrations{phase="postcopy-active"}', values: 1+0x20 }
      - { series: 'decant_agent_migrations{phase="postcopy-paused"}', values: 0+0x20 }
      - { series: 'decant_rollout_state{state="running"}', values: 1+0x20 }
      - { series: 'decant_rollout_state{state="paused"}', values: 0+0x20 }
      - { series: decant_agent_stalls_total, values: 3+0x20 }
      - { series: decant_agent_undefined_domains, values: 0+0x20 }
      - { series: decant_rollout_window_end_timestamp_seconds, values: 1260+0x20 }
      - { series: 'decant_migrations_ended_total{outcome="completed"}', values: 0+50x20 }
      - { series: 'decant_migrations_ended_total{outcome="cancelled"}', values: 0+1x20 }
      - { series: 'decant_migrations_ended_total{outcome="stayed"}', values: 0+0x10 4+0x9 }
      - { series: 'decant_agent_downtime_seconds_bucket{le="0.256"}', values: 0+199x20 }
      - { series: 'decant_agent_downtime_seconds_bucket{le="0.512"}', values: 0+200x20 }
      - { series: 'decant_agent_downtime_seconds_bucket{le="+Inf"}', values: 0+200x20 }
      - { series: decant_certificate_expiry_timestamp_seconds, values: 2678400+0x20 } # 31 days
    promql_expr_test:
      - { expr: "count_over_time(ALERTS[20m])", eval_time: 20m, exp_samples: [] }

  - name: a bad night
    interval: 1m
    input_series:
      - { series: decant_controller_leading, values: 0+0x20 }
      - { series: 'decant_vm_unhealthy{vm="web", host="a", state="held"}', values: 1+0x20 }
      - { series: 'decant_host_unhealthy{host="b", condition="unreachable"}', values: 1+0x20 }
      - { series: 'decant_agent_migrations{phase="postcopy-paused"}', values: 1+0x20 }
      - { series: 'decant_rollout_state{state="blocked"}', values: 1+0x20 }
      - { series: decant_agent_stalls_total, values: 0+0x17 1+0x2 }
      - { series: decant_agent_undefined_domains, values: 0+0x17 1+0x2 }
      - { series: decant_rollout_window_end_timestamp_seconds, values: 1140+0x20 }
      - { series: 'decant_migrations_ended_total{outcome="stayed"}', values: 0+0x10 4+0x9 }
      - { series: 'decant_migrations_ended_total{outcome="lost"}', values: 0+0x10 2+0x9 }
      - { series: 'decant_agent_downtime_seconds_bucket{le="0.256"}', values: 0+196x20 }
      - { series: 'decant_agent_downtime_seconds_bucket{le="0.512"}', values: 0+200x20 }
      - { series: 'decant_agent_downtime_seconds_bucket{le="+Inf"}', values: 0+200x20 }
      - { series: decant_certificate_expiry_timestamp_seconds, values: 2505600+0x20 } # 29 days
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 0m
        exp_samples:
          - { labels: '{alertname="DecantPostcopyCutOff"}', value: 1 }
          - { labels: '{alertname="DecantCertificateExpiring"}', value: 1 }
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="DecantVmDown"}', value: 1 }
          - { labels: '{alertname="DecantPostcopyCutOff"}', value: 1 }
          - { labels: '{alertname="DecantMigrationStalled"}', value: 1 }
          - { labels: '{alertname="DecantNoLeader"}', value: 1 }
          - { labels: '{alertname="DecantHostUnhealthy"}', value: 1 }
          - { labels: '{alertname="DecantRolloutStopped"}', value: 1 }
          - { labels: '{alertname="DecantRolloutOverran"}', value: 1 }
          - { labels: '{alertname="DecantMigrationsFailing"}', value: 1 }
          - { labels: '{alertname="DecantDomainUndefined"}', value: 1 }
          - { labels: '{alertname="DecantLongPauses"}', value: 1 }
          - { labels: '{alertname="DecantCertificateExpiring"}', value: 1 }
