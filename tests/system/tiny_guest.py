"""Guests without an operating system, because nested TCG is slow.

Each reads a sector from each of the disk's first 80 blocks, which suffices for a boot profile, and
writes an unused sector. If all of that succeeds, it prints its image's version. The guest of a
read-only disk expects its write to fail.
"""

import os

from linux_guest import BOOT_OFFSET, BOOT_SIZE, SECTOR_SIZE, run_tool, write_guid_partition_table
from local_cluster import MIB, make_image_bytes

PRINT_AND_HALT = r"""
        mov $0x3f8, %dx
print:  lodsb
        out %al, %dx
        cmp $'\n', %al
        jne print
halt:   cli
        hlt
        jmp halt
text:   .ascii "GUEST version={version}\n"
"""
BOOT_SECTOR = """
        .code16
        xor %ax, %ax
        mov %ax, %ds
        mov %ax, %es
read:   mov $packet, %si
        mov $0x42, %ah
        int $0x13
        jc halt
        subw $128, sector
        jnz read
        mov $0x0301, %ax
        mov $3, %cx
        xor %dh, %dh
        int $0x13
        {jump_on_bios_write_mismatch} halt
        mov $text, %si
""" + PRINT_AND_HALT + """
packet: .word 16, 1, 0x8000, 0
sector: .quad 79 * 128
        .org 510
        .word 0xaa55
"""
EFI_APPLICATION = r"""
        .macro transfer_sector method_offset, sector
        mov 40(%rsp), %rcx
        mov 8(%rcx), %rdx
        mov (%rdx), %edx  # MediaId
        mov \sector, %r8d
        mov $512, %r9d
        lea buffer(%rip), %rax
        mov %rax, 32(%rsp)
        call *\method_offset(%rcx)
        test %rax, %rax
        .endm
        .data
guid:   .quad 0x11d26459964e5b21, 0x3b7269c9a000398e  # EFI_BLOCK_IO_PROTOCOL_GUID
buffer: .zero 512
        .text
        .globl start
start:  sub $56, %rsp
        mov 96(%rdx), %rax  # BootServices
        lea guid(%rip), %rcx
        xor %edx, %edx
        lea 40(%rsp), %r8
        call *320(%rax)  # LocateProtocol
        mov $79 * 128, %ebx
read:   transfer_sector 24, %ebx  # ReadBlocks
        jnz halt
        sub $128, %ebx
        jnz read
        transfer_sector 32, $40  # WriteBlocks
        {jump_on_uefi_write_mismatch} halt
        lea text(%rip), %rsi
""" + PRINT_AND_HALT


def build_image(path, firmware, version, is_read_only=False):
    """Write a qcow2 image to `path`. All versions share 4 MiB of data."""
    image, program = path.with_suffix(".raw"), path.with_suffix(".program")
    if firmware == "bios":
        source = BOOT_SECTOR
        options = ["--target=i386-linux", "-static", "-Wl,-Ttext=0x7c00,-e,0,--oformat=binary"]
    else:
        source = EFI_APPLICATION
        options = ["--target=x86_64-windows", "-Wl,/subsystem:efi_application,/entry:start"]
    source = source.format(version=version,
                           jump_on_bios_write_mismatch="jnc" if is_read_only else "jc",
                           jump_on_uefi_write_mismatch="jz" if is_read_only else "jnz")
    run_tool("clang-19", *options, "-nostdlib", "-fuse-ld=lld", "-x", "assembler", "-", "-o",
             program, input=source.encode())
    data = make_image_bytes(4 * MIB, seed=firmware)
    if firmware == "bios":
        image.write_bytes(program.read_bytes().ljust(MIB, b"\0") + data)
        if is_read_only:  # iPXE cannot boot a disk of less than one cylinder.
            os.truncate(image, 8 * MIB)
    else:
        write_guid_partition_table(image)
        partition = ["-i", f"{image}@@{BOOT_OFFSET}"]
        run_tool("mformat", *partition, "-T", BOOT_SIZE // SECTOR_SIZE, "-h", 64, "-s", 32, "::")
        run_tool("mmd", *partition, "::EFI", "::EFI/BOOT")
        run_tool("mcopy", *partition, "-", "::data", input=data)
        run_tool("mcopy", *partition, program, "::EFI/BOOT/BOOTX64.EFI")
    run_tool("qemu-img", "convert", "-f", "raw", "-O", "qcow2", image, path)
    image.unlink()


def make_domain_xml(name, firmware):
    """The BIOS guest has a SATA disk, and the UEFI guest a virtio disk."""
    is_uefi = firmware == "uefi"
    return f"""
        <domain type="qemu">
          <name>{name}</name>
          <memory unit="MiB">128</memory>
          <os {'firmware="efi"' if is_uefi else ''}>
            <type machine="q35">hvm</type>
            {'<firmware><feature name="secure-boot" enabled="no"/></firmware>' if is_uefi else ''}
          </os>
          <features><acpi/></features>
          <devices>
            <disk type="file">
              <driver type="qcow2"/>
              <source file="/var/lib/libvirt/images/{name}.qcow2"/>
              <target {'dev="vda" bus="virtio"' if is_uefi else 'dev="sda" bus="sata"'}/>
              <boot order="1"/>
            </disk>
            <serial type="file"><source path="/var/log/libvirt/qemu/{name}.console"/></serial>
          </devices>
        </domain>"""
