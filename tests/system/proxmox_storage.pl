#!/usr/bin/perl -T
# Usage: proxmox_storage.pl DIRECTORY FUNCTION JSON_ARGUMENTS
# Calls a function of PVE::Storage for a storage "desktops" on DIRECTORY, and prints its result as
# JSON on the last line. Like Proxmox VE's daemons, it runs in taint mode.

use strict;
use warnings;

use JSON qw(decode_json encode_json);
use PVE::Storage;

my ($directory, $function, $arguments, $search_path) = map { m/^(.*)\z/s } @ARGV, $ENV{PATH};
$ENV{PATH} = $search_path;
my $config =
    PVE::Storage::Plugin->parse_config('storage.cfg', "bootcache: desktops\n\tpath $directory\n");
my $result = PVE::Storage->can($function)->($config, @{ decode_json($arguments) });
print encode_json([$result]), "\n";
