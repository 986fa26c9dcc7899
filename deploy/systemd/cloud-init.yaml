#cloud-config
# For each machine of a spot fleet, on Debian 12. Fill in the capitals, and change `aws` to `gcp` or `azure`.
# Whoever can read user data can read the secret below, so prefer your cloud's store of secrets. Jobs cannot.

users:
  - default
  - name: holdfast
    system: true

packages: [nftables]

write_files:
  - path: /etc/holdfast/token
    permissions: "0600"
    content: THE_POOLS_SECRET
  - path: /etc/holdfast/agent.env
    content: |
      HOLDFAST_JOIN=A_LASTING_MACHINE:7400,ANOTHER:7400
      HOLDFAST_CLOUD=aws
      HOLDFAST_OPTIONS=--zone THIS_ZONE --log-json

runcmd:
  # The tarball is what `make tarball` builds, and the unit is the file beside this one.
  - curl --fail --silent --show-error --retry 5 https://YOUR_BUCKET/holdfast.tar.gz | tar --extract --gzip --directory /opt
  - curl --fail --silent --show-error --retry 5 --output /etc/systemd/system/holdfast-agent.service https://YOUR_BUCKET/holdfast-agent.service
  - echo "HOLDFAST_LISTEN=$(hostname -I | cut -d ' ' -f 1):7400" >>/etc/holdfast/agent.env
  - cp /opt/holdfast/share/holdfast-metadata.service /etc/systemd/system
  - systemctl daemon-reload
  - systemctl enable holdfast-metadata && systemctl enable --now holdfast-agent
