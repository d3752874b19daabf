"""An ext4 image whose unsynced writes can be dropped. It needs a private mount namespace."""

import fcntl
import os
import struct
import subprocess
import time

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
IMAGE_BYTES = 1 << 30
# Only `fsync` commits the journal, and a rename does not flush the file's data.
MOUNT_OPTIONS = "loop,commit=600,noauto_da_alloc,data=writeback"


class Disk:
    def __init__(self, image_path, mount_path):
        self.image_path, self.mount_path = image_path, mount_path
        mount_path.mkdir(exist_ok=True)
        with image_path.open("wb") as file:
            file.truncate(IMAGE_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-J", "size=8", "-N", "32768", image_path], check=True)
        self.mount_image()

    def mount_image(self):
        subprocess.run(["mount", "-o", MOUNT_OPTIONS, self.image_path, self.mount_path], check=True)

    def cut_power(self):
        """Makes all further I/O fail, and discards what is not synced."""
        if not os.path.ismount(self.mount_path):
            raise RuntimeError(f"{self.mount_path} is not the mount point of {self.image_path}")
        descriptor = os.open(self.mount_path, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        finally:
            os.close(descriptor)

    def restore_power(self):
        """Mounts the image again. Its users must have exited."""
        for _ in range(50):
            if subprocess.run(["umount", self.mount_path], capture_output=True).returncode == 0:
                return self.mount_image()
            time.sleep(0.1)
        raise RuntimeError(f"{self.mount_path} is still in use after 5 s")
