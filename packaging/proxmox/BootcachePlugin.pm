package PVE::Storage::Custom::BootcachePlugin;

# A directory storage in which the base volume VMID/base-VMID-NAME@VERSION.raw is a symbolic link to
# that version's image file. Proxmox VE's own code creates, snapshots and frees its linked clones.

use strict;
use warnings;

use File::Basename qw(dirname);
use File::Path qw(make_path);
use List::Util qw(min);

use PVE::Tools qw(run_command);

use base qw(PVE::Storage::DirPlugin);

# The newest version of the storage API that this plugin was checked against.
my $MAX_API_VERSION = 17;

sub api { return min(PVE::Storage::APIVER(), $MAX_API_VERSION); }

sub type { return 'bootcache'; }

sub plugindata {
    my ($class) = @_;
    return {
        %{ $class->SUPER::plugindata() },
        content => [{ images => 1, none => 1 }, { images => 1 }],
        format => [{ raw => 1, qcow2 => 1 }, 'qcow2'],
    };
}

# The directory plugin has declared all of them.
sub properties { return {}; }

sub get_version_reference {
    my ($file_name) = @_;
    return $file_name =~ m/^base-\d+-([a-zA-Z0-9][\w.-]*\@\d+)\.raw\z/a ? $1 : undef;
}

sub alloc_image {
    my ($class, $storeid, $scfg, $vmid, $format, $name, $size) = @_;
    return $class->SUPER::alloc_image($storeid, $scfg, $vmid, $format, $name, $size)
        if !defined($name) || $name !~ m/\@/;

    my $version = get_version_reference($name);
    die "invalid volume name '$name': expected 'base-$vmid-NAME\@VERSION.raw'\n"
        if !$version || $name ne "base-$vmid-$version.raw";
    # An import passes a size, and would then write to the volume.
    die "invalid size $size for '$name': expected 0, because $version is read-only\n" if $size != 0;

    my $volname = "$vmid/base-$vmid-$version.raw";
    my $path = $class->filesystem_path($scfg, $volname);
    make_path(dirname($path));
    my $command = ['bootcache', 'image', 'link', $version, $path];
    eval { run_command($command, outfunc => sub { }, errmsg => "cannot link $version"); };
    if (my $error = $@) {
        rmdir(dirname($path));
        die $error;
    }
    return $volname;
}

sub activate_volume {
    my ($class, $storeid, $scfg, $volname, @arguments) = @_;
    my (undef, $name, $vmid, $base_name, $base_vmid) = $class->parse_volname($volname);
    ($name, $vmid) = ($base_name, $base_vmid) if $base_name;
    if (my $version = get_version_reference($name)) {
        my $path = $class->filesystem_path($scfg, "$vmid/$name");
        # Unlike a stat, an open pins the version, and fails if it is being removed.
        open(my $file, '<', $path)
            or die "cannot open $version at '$path': $!; check 'bootcache image path $version'\n";
    }
    return $class->SUPER::activate_volume($storeid, $scfg, $volname, @arguments);
}

sub free_image {
    my ($class, $storeid, $scfg, $volname, $is_base, $format) = @_;
    my $version = get_version_reference(($class->parse_volname($volname))[1]);
    # For a base, the directory plugin runs chattr, which fails on a link.
    $is_base = 0 if $version;
    my $worker = $class->SUPER::free_image($storeid, $scfg, $volname, $is_base, $format);
    print "$version stays pinned; once it is unused, run 'bootcache image unpin $version'\n"
        if $version;
    return $worker;
}

1;
