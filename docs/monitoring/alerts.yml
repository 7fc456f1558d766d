# `page` means that a VM is down, may be, or is about to be. `ticket` means that the night is not going to plan.
groups:
  - name: decant
    rules:
      - alert: DecantVmDown
        expr: decant_vm_unhealthy
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "VM {{ $labels.vm }} is {{ $labels.state }} on {{ $labels.host }}. `decant vm list` says why."

      - alert: DecantPostcopyCutOff
        expr: decant_agent_migrations{phase="postcopy-paused"} > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} gets no pages through in postcopy. The guest waits. Reboot neither host: mend the link or the agent. `decant migration list` says which VM; `decant host remove` a source that is off for good."

      - alert: DecantMigrationStalled
        expr: increase(decant_agent_stalls_total[5m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "A migration on {{ $labels.instance }} made no progress for 2 s or more. Check the link and its MTU; `decant migration list` says which."

      - alert: DecantNoLeader
        expr: absent(decant_controller_leading == 1)
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "No controller leads, so no move starts. Check the controllers, and etcd's quorum."

      # Rather than `up == 0`, which would fire for every host that a rollout reboots.
      - alert: DecantHostUnhealthy
        expr: decant_host_unhealthy
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Host {{ $labels.host }} is {{ $labels.condition }}. The controller's page says why."

      - alert: DecantRolloutStopped
        expr: decant_rollout_state{state=~"paused|blocked"} == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The rollout is {{ $labels.state }}. See `decant rollout status`."

      - alert: DecantRolloutOverran
        expr: time() > decant_rollout_window_end_timestamp_seconds
        labels: { severity: ticket }
        annotations:
          summary: "The rollout's window has closed, and it goes on. `decant rollout pause` stops it."

      - alert: DecantMigrationsFailing
        expr: sum(increase(decant_migrations_ended_total{outcome!~"completed|cancelled"}[15m])) > 5
        labels: { severity: ticket }
        annotations:
          summary: "Migrations keep failing. `decant events` has their causes."

      - alert: DecantDomainUndefined
        expr: decant_agent_undefined_domains > 0
        labels: { severity: ticket }
        annotations:
          summary: "A domain runs on {{ $labels.instance }} with no definition. `virsh define` its file in /var/lib/libvirt/decant/refused."

      - alert: DecantLongPauses
        expr: histogram_quantile(0.99, sum by (le) (rate(decant_agent_downtime_seconds_bucket[15m]))) > 0.256
        labels: { severity: ticket }
        annotations:
          summary: "One pause in a hundred lasts over a quarter of a second. See `decant migration list`."

      - alert: DecantCertificateExpiring
        expr: decant_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days. See `decant certs renew --dir DIR`."
