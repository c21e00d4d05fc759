global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # alerts.yml expects this job name, and one network per job.
  - job_name: dasnet
    static_configs:
      - targets:
          - 127.0.0.1:7480 # producer, storage node or relay
          - 127.0.0.1:7481 # light node
