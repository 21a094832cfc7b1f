#!/bin/bash
# A domain's LUKS disk is restored in place through qemu-nbd, and its saved definition is given to libvirt. CONTROL: it keeps its own definition.
. "$(dirname "$0")/../lib/case.bash"

cd "$W" && mkdir -m 777 vm scratch || setup "no folders"
# It has namespaces of its own, so its guest ends with it.
unshare --pid --net --mount --kill-child bash -es "$W/vm" >libvirtd.log 2>&1 <<'L' &
mount -t proc proc /proc
for dir in /run /var/lib /var/log /var/cache /etc/libvirt /sys/fs/cgroup; do mount -t tmpfs -o mode=755 none $dir; done
{ cat /etc/passwd; echo libvirt-qemu:x:64055:64055::/:/bin/false; } >/run/passwd
{ cat /etc/group; echo libvirt-qemu:x:64055:; } >/run/group
mount --bind /run/passwd /etc/passwd
mount --bind /run/group /etc/group
printf '%s\n' "unix_sock_dir=\"$1\"" 'auth_unix_rw="none"' >/etc/libvirt/libvirtd.conf
printf '%s\n' 'stdio_handler="file"' 'security_driver="none"' 'cgroup_controllers=[]' 'namespaces=[]' 'remember_owner=0' 'max_core=0' >/etc/libvirt/qemu.conf
libvirtd
L
UNDO="kill -KILL $!"
export LIBVIRT_DEFAULT_URI="qemu:///system?socket=$W/vm/libvirt-sock"
for _ in $(seq 600); do [ -S vm/libvirt-sock ] || sleep .1; done

uuid=0a81f5b2-8403-7b23-c8d6-21ccc2f80d6f secret=(--object "secret,id=k,data=passphrase")
printf passphrase >passphrase && echo "<secret><uuid>$uuid</uuid></secret>" >secret.xml
cat >web.xml <<X
<domain type="qemu"><name>web</name><memory unit="MiB">32</memory><os><type arch="x86_64">hvm</type></os><devices>
<disk type="file"><driver name="qemu" type="raw"/><target dev="vda"/>
<source file="$W/vm/web.luks"><encryption format="luks"><secret type="passphrase" uuid="$uuid"/></encryption></source></disk>
</devices></domain>
X
# QEMU times its key derivation, and gives up if the clock has not moved.
for _ in $(seq 20); do qemu-img create -q "${secret[@]}" -f luks -o key-secret=k,iter-time=10,hash-alg=sha512 vm/web.luks 4M && break; done
chmod 666 vm/web.luks && virsh -q "secret-define secret.xml; secret-set-value $uuid --file passphrase --plain; define web.xml; start web" || setup "no guest"
id=$(save --libvirt web --scratch "$W/scratch") && meshvault dump "$id:/vda.raw" --target before && virsh -q destroy web || setup "no backup"

qemu-nbd "${secret[@]}" --socket "$W/sock" --image-opts driver=luks,key-secret=k,file.filename=vm/web.luks &
server=$!
UNDO="kill $server; $UNDO"
for _ in $(seq 600); do [ -S sock ] || sleep .1; done
meshvault image restore "$id:/vda.raw" --target "nbd+unix:///?socket=$W/sock" && wait $server || setup "no restore"
UNDO=${UNDO#*;}
control || { meshvault dump "$id:/domain.xml" --target domain.xml && virsh -q define domain.xml; } || setup "no definition"
virsh -q start web && id=$(save --libvirt web --scratch "$W/scratch" --force) && meshvault dump "$id:/vda.raw" --target after || setup "no second backup"
cmp -s before after && right "the guest sees its disk"
wrong "the guest's disk begins with $(head -c 4 after)"
