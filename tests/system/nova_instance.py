"""Usage: nova_instance.py spawn|restart IMAGE_ID

Drives Nova's libvirt driver as nova-compute does, with the machine's libvirt and nova.conf. There
is no control plane: the database is a mock, and a download from Glance fails.
"""

import sys
from unittest import mock

import nova.monkey_patch  # noqa: F401
from nova import conf, config, context, objects

objects.register_all()

from nova.network.model import NetworkInfo  # noqa: E402
from nova.virt import driver, fake  # noqa: E402

INSTANCE_ID = "00000000-0000-4000-8000-000000000001"


def make_instance(image_id):
    flavor = objects.Flavor(id=1, flavorid="1", name="desktop", memory_mb=128, vcpus=1, root_gb=1,
                            ephemeral_gb=0, swap=0, extra_specs={})
    instance = objects.Instance(
        id=1, uuid=INSTANCE_ID, display_name="desktop", image_ref=image_id, flavor=flavor,
        vm_state="active", pci_devices=objects.PciDeviceList(objects=[]), config_drive="",
        info_cache=objects.InstanceInfoCache(network_info=NetworkInfo()),
        system_metadata={"image_disk_format": "raw", "image_base_image_ref": image_id})
    for name, field in instance.fields.items():
        if field.nullable and not instance.obj_attr_is_set(name):
            setattr(instance, name, None)
    return instance


def run_action(action, image_id):
    config.parse_args(["nova-compute"], configure_db=False, init_rpc=False)
    conf.neutron.register_dynamic_opts(conf.CONF)
    compute = driver.load_compute_driver(fake.FakeVirtAPI(), "libvirt.LibvirtDriver")
    request, instance = context.get_admin_context(), make_instance(image_id)
    block_devices = {"root_device_name": "/dev/vda", "ephemerals": [], "swap": None,
                     "block_device_mapping": [], "image": [{"device_name": "/dev/vda"}]}
    if action == "spawn":
        compute.spawn(request, instance, instance.image_meta, [], None, {}, [], block_devices)
    else:
        compute.power_off(instance)
        for instances in [[instance], []]:
            compute.manage_image_cache(request, instances)
        compute.power_on(request, instance, [], block_devices)


if __name__ == "__main__":
    with (mock.patch("nova.objects.Instance.save"),
          mock.patch("nova.objects.BlockDeviceMappingList.bdms_by_instance_uuid", return_value={}),
          mock.patch("nova.objects.BlockDeviceMappingList.get_by_instance_uuid", return_value=[]),
          mock.patch("nova.objects.VirtualInterfaceList.get_by_instance_uuid", return_value=[]),
          mock.patch("nova.db.main.api.share_mapping_get_by_instance_uuid", return_value=[],
                     create=True),  # Debian 12's Nova has no shares.
          mock.patch("nova.virt.images.fetch", side_effect=AssertionError("a download"))):
        run_action(*sys.argv[1:])
