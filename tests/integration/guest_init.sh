#!/bin/sh
# Process 1 of the test guest. It reports on the serial console, then verifies its disk forever.
set -e
trap 'echo "GUEST FAILED"' EXIT

/bin/busybox --install -s /bin
mkdir -p /dev /proc /disk /checksums
mount -t devtmpfs devtmpfs /dev
mount -t proc proc /proc
for module in /modules/*; do insmod "$module"; done
until [ -b /dev/vda2 ]; do sleep 0.1; done
mount -t ext4 -o errors=panic /dev/vda2 /disk
cd /disk

echo boot >>boots
sync
echo "GUEST READY boot_count=$(wc -l <boots)"

# The kernel passes this parameter of its command line as a variable.
if [ -n "${after_boot:-}" ]; then
  md5sum -c -s base-[1-3]?.md5
  echo "GUEST VERIFIED round=0 version=$(cat version)"
  [ "$after_boot" = idle ] || poweroff -f
  exec sleep 86400
fi

round=0
while true; do
  # A buffered write, and a direct write without a flush, while a new part of the image is read.
  for flag in conv=fsync oflag=direct; do
    name=written-${flag%=*}-$((round % 4))
    head -c 262144 /dev/urandom >"/$name"
    (cd / && md5sum "$name") >"/checksums/$name"
    dd "if=/$name" "of=$name" bs=4096 "$flag" status=none &
  done
  md5sum -c -s "base-$((round % 64)).md5"
  wait
  echo 3 >/proc/sys/vm/drop_caches
  md5sum -c -s /checksums/*
  echo "GUEST VERIFIED round=$round version=$(cat version)"
  round=$((round + 1))
done
