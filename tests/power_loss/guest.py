"""Runs shell scripts with the built programs in a QEMU guest without a network device."""

import re
import shutil
import subprocess
import threading
from pathlib import Path

BOOT_TIMEOUT_SECONDS = 600
CUT_MARKER = "POWER_MAY_FAIL"
MODULE_NAMES = ["virtio_pci", "virtio_blk", "crc32c_generic", "ext4", "xfs", "btrfs"]

# The kernel passes file_system, scenario and boot_index from its command line.
INIT_SCRIPT = f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
export PATH=/bin SEQLINK_DIRECTORY=/mnt/cluster
mount -t proc proc /proc; mount -t devtmpfs dev /dev; mkdir /dev/shm; mount -t tmpfs shm /dev/shm
ip link set lo up
for module in /modules/*; do insmod $module; done
mount -t $file_system /dev/vda /mnt && cd /mnt &&
  sh -ec 'allow_power_loss() {{ echo {CUT_MARKER}; }}; . /scenarios/common.sh; . /scenarios/$scenario.sh'
echo "the script has ended with status $?"; tail -n 8 /mnt/*/monitor.*/log
poweroff -nf
"""


def extract_kernel(directory: Path) -> None:
    """Unpacks Debian's kernel package into `directory`, without installing it."""
    directory.mkdir(parents=True, exist_ok=True)
    dependencies = subprocess.check_output(["apt-cache", "depends", "linux-image-amd64"], text=True)
    [package] = re.findall(r"linux-image-\d\S+", dependencies)
    subprocess.run(["apt-get", "download", package], cwd=directory, check=True)
    subprocess.run(["dpkg", "--extract", next(directory.glob("*.deb")), directory], check=True)


class Guest:
    def __init__(self, work_directory: Path, kernel_directory: Path, binary_directory: Path) -> None:
        self.kernel_path = next(kernel_directory.glob("boot/vmlinuz-*"))
        self.initramfs_path = work_directory / "initramfs"
        root = work_directory / "root"
        for name in ["bin", "dev", "proc", "mnt", "tmp", "modules"]:
            (root / name).mkdir(parents=True)
        shutil.copy("/bin/busybox", root / "bin")
        for name in ["seqlink", "seqlink-monitor", "seqlink-load"]:
            subprocess.run(["strip", "-o", root / "bin" / name, binary_directory / name], check=True)
            libraries = subprocess.check_output(["ldd", binary_directory / name], text=True)
            for library in re.findall(r"/(\S+) \(", libraries):
                (root / library).parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(f"/{library}", root / library)
        for index, path in enumerate(self.list_modules(kernel_directory)):
            shutil.copy(path, root / f"modules/{index:02}-{Path(path).name}")
        shutil.copytree(Path(__file__).parent / "scenarios", root / "scenarios")
        shutil.copytree(Path(__file__).parents[1] / "integration/upgrade/fixtures", root / "fixtures")
        (root / "init").write_text(INIT_SCRIPT)
        (root / "init").chmod(0o755)
        command = "find . | bin/busybox cpio -o -H newc > ../initramfs"
        subprocess.run(command, shell=True, cwd=root, check=True, capture_output=True)

    def list_modules(self, kernel_directory: Path) -> list[str]:
        """Returns the paths in load order."""
        version = self.kernel_path.name.removeprefix("vmlinuz-")
        subprocess.run(["/sbin/depmod", "-b", kernel_directory, version], check=True)
        command = ["/sbin/modprobe", "-d", str(kernel_directory), "-S", version, "--show-depends", "-a"]
        output = subprocess.check_output(command + MODULE_NAMES, text=True)
        return list(dict.fromkeys(re.findall(r"insmod (\S+)", output)))

    def run_until_power_loss(
        self, image_path: Path, variables: dict[str, object], delay_seconds: float
    ) -> tuple[bool, str]:
        """Kills QEMU `delay_seconds` after allow_power_loss. Returns the script's success and output."""
        assignments = " ".join(f"{name}={value}" for name, value in variables.items())
        command = ["qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-m", "3072", "-nodefaults"]
        command += ["-no-reboot", "-display", "none", "-serial", "stdio", "-kernel", str(self.kernel_path)]
        command += ["-initrd", str(self.initramfs_path)]
        command += ["-drive", f"file={image_path},format=raw,if=virtio,cache=unsafe"]
        command += ["-append", f"console=ttyS0 loglevel=0 panic=-1 {assignments}"]
        output = ""
        with subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True, errors="replace"
        ) as qemu:
            assert qemu.stdout is not None
            timer = threading.Timer(BOOT_TIMEOUT_SECONDS, qemu.kill)
            timer.start()
            for line in qemu.stdout:
                output += line
                if CUT_MARKER in line:
                    timer.cancel()
                    timer = threading.Timer(delay_seconds, qemu.kill)
                    timer.start()
            timer.cancel()
        return CUT_MARKER in output and not re.search("has ended with status [^0]", output), output
