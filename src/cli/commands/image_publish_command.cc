#include <nlohmann/json.hpp>

#include "cli/admin/activity_monitor.h"
#include "cli/admin/catalog_sync.h"
#include "cli/admin/repository_access.h"
#include "cli/commands/commands.h"
#include "cli/framework/progress_bar.h"
#include "cli/recording/boot_recorder.h"
#include "cli/recording/plan_inheritance.h"
#include "common/names.h"
#include "repository/garbage_collection.h"
#include "repository/permissions.h"
#include "repository/publish.h"
#include "repository/source/open_source.h"
#include "repository/source/source_checksum.h"
#include "repository/source/split_file.h"

namespace bootcache {
namespace {

// A thread has one read in flight, so even a small machine needs several to hide source latency.
constexpr std::size_t kMinDefaultThreadCount = 16;
constexpr std::size_t kMaxThreadCount = 1024;

struct PublishArguments {
  PublishOptions publish;
  DiskInspectionOptions inspection;
  std::string source;
  std::vector<std::string> sha256_texts;
  std::optional<std::uint32_t> thread_count;
  bool is_no_copy = false;
  RecordingOptions recording;
};

Result<std::size_t> select_thread_count(const PublishArguments& arguments, SourceKind kind) {
  // An NBD server may be the array itself, where a deeper queue would only delay its other users.
  const std::size_t core_count = kind == SourceKind::kNbdExport ? 1 : get_core_count();
  const std::size_t thread_count = arguments.thread_count.value_or(
      std::clamp(core_count, kMinDefaultThreadCount, kMaxThreadCount));
  if (thread_count <= kMaxThreadCount) return thread_count;
  return make_error(ErrorCode::kInvalidArgument, "invalid --threads {}: expected 1 to {}",
                    thread_count, kMaxThreadCount);
}

Result<ImageVersion> publish_source(RepositoryWriter& writer, IoGate& gate,
                                    const PublishArguments& arguments) {
  ProgressBar progress_bar("Publishing");
  PublishOptions options = arguments.publish;
  options.hashing.report_progress = std::bind_front(&ProgressBar::update_progress, &progress_bar);
  options.hashing.gate = &gate;
  DiskInspectionOptions inspection = arguments.inspection;
  for (const std::string& text : arguments.sha256_texts) {
    for (const std::string& digest : TRY(parse_sha256_digests(text)))
      inspection.sha256_digests.insert(digest);
  }
  inspection.gate = &gate;
  inspection.report_progress = options.hashing.report_progress;
  inspection.report_warning = [](const std::string& text) {
    fmt::print(stderr, "Warning: {}\n", text);
  };
  // This precedes the open, which fails if a concurrent prune has deleted the file by then.
  const bool is_collectable =
      arguments.is_no_copy && TRY(is_collectable_file(writer, arguments.source));
  const OpenedSource opened = TRY(open_source(arguments.source, inspection));
  options.source_location = opened.location;
  if (arguments.is_no_copy) {
    if (opened.kind == SourceKind::kContainer) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--no-copy needs raw bytes, but '{}' is a container; omit --no-copy",
                        arguments.source);
    }
    if (is_collectable) {
      inspection.report_warning(fmt::format(
          "'{}' is copied despite --no-copy, because a removal can delete the repository's files",
          arguments.source));
    } else {
      options.external_data_object = opened.location;
    }
  }
  options.should_hash_twice = !inspection.is_immutable;
  options.hashing.thread_count = TRY(select_thread_count(arguments, opened.kind));
  if (opened.stream) return publish_image(writer, *opened.stream, options);
  return publish_image(writer, *opened.source, options);
}

// Publishing blocks this thread, so the scheduler's loop runs on another.
Result<ImageVersion> publish_in_background(CommandContext& context, RepositoryWriter& writer,
                                           const PublishArguments& arguments) {
  CatalogReader* reader = TRY(context.run_task(context.get_catalog_reader()));
  BackgroundScheduler scheduler(context.get_runtime(), *reader, kChunkSize);
  ScheduledGate gate(scheduler);
  TaskScope monitor;
  AsioEventLoop& loop = context.get_loop();
  monitor.spawn_task(monitor_cluster_activity(context, reader->get_catalog(), scheduler));
  loop.start_thread("scheduler");
  Result<ImageVersion> version = publish_source(writer, gate, arguments);
  loop.stop_thread();
  // A part of a split file looks truncated or unknown, in a stream only at its end.
  if (!version && (version.error().code == ErrorCode::kCorruption ||
                   version.error().code == ErrorCode::kUnsupported)) {
    if (const Status status = verify_not_split(arguments.source); !status) {
      return make_error(status.error().code, "{}; by itself, {}", status.error().message,
                        version.error().message);
    }
  }
  return version;
}

Status run_publish_command(CommandContext& context, const PublishArguments& arguments) {
  TRY(validate_name("image name", arguments.publish.image_name));
  RepositoryWriter writer = TRY(open_repository_writer(context));
  TRY(inherit_catalog_group(writer.get_directory()));
  if (!arguments.is_no_copy && is_world_readable(writer.get_directory())) {
    fmt::print(stderr,
               "Warning: every local user can read the images in {}; `bootcache cluster init "
               "--group GROUP` restricts them to the daemons' group\n",
               writer.get_directory());
  }
  TRY(context.run_task(recover_lost_names(context, writer)));
  const ImageVersion version = TRY(publish_in_background(context, writer, arguments));
  Status majority = announce_version_change(context, writer, version);
  if (version.is_staged) majority = {};  // Only its promotion changes what a boot gets.
  reserve_catalog_space(writer);
  context.print_result(
      describe_version(context, writer.get_catalog(), version),
      fmt::format("{} {} ({}) with digest {}\n", version.is_staged ? "Staged" : "Published",
                  version.to_string(), format_size(version.size_bytes), version.digest.to_hex()));
  std::fflush(stdout);
  if (!arguments.recording.is_enabled) {
    inherit_plan(context, writer, version);
    return majority;
  }
  const Result<BlockIndexes> blocks = record_boot(context, version, arguments.recording);
  if (!blocks) {
    return make_error(blocks.error().code, "{} is published, but has no profile: {}",
                      version.to_string(), blocks.error().message);
  }
  fmt::print(stderr, "{}", TRY(store_boot_profile(writer, version, *blocks)));
  return majority;
}

}  // namespace

void add_image_publish_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "image publish",
       .summary = "Publish a disk as the next version of an image",
       .example = "win11 /var/lib/libvirt/images/win11-golden.qcow2",
       .details = "New boots get the version at once, and running desktops keep theirs. The "
                  "command needs no running daemon and warms nothing. Publishing the same bytes "
                  "again repairs their files in the repository."},
      run_publish_command);
  command.add_positional("NAME", arguments.publish.image_name, "The image");
  command.add_positional("SOURCE", arguments.source,
                         "A raw, qcow2, VMDK, VHD, VHDX or VDI file, which may be compressed or in "
                         "an OVA; a block device; or an NBD URI");
  command.add_flag("no-copy", arguments.is_no_copy,
                   "Let daemons read SOURCE, an immutable raw snapshot that every host can open");
  command.add_flag("staged", arguments.publish.is_staged,
                   "Keep the current version until `image promote`");
  const ValueType<std::string> format_value{"FORMAT", parse_disk_format, kTextValue.format_value};
  command
      .add_option("format", format_value, arguments.inspection.format,
                  "raw, qcow2, vmdk, vhd, vhdx or vdi; recognized by content if omitted")
      .restrict_to_command();
  command
      .add_option("sha256",
                  ValueType<std::string>{"DIGEST", kTextValue.parse_value, kTextValue.format_value},
                  arguments.sha256_texts,
                  "Refuse a SOURCE whose stored bytes have another SHA-256; repeat it for each "
                  "backing or extent file")
      .restrict_to_command();
  command
      .add_flag("allow-external-files", arguments.inspection.allows_external_files,
                "Accept backing, extent and data files outside the directory of SOURCE")
      .restrict_to_command();
  command
      .add_flag("allow-truncated", arguments.inspection.allows_truncated_disk,
                "Accept a disk that ends before its partitions or its file system do")
      .restrict_to_command();
  command
      .add_flag("allow-newer-parent", arguments.inspection.allows_newer_parent,
                "Accept a qcow2 snapshot whose parent was modified after it")
      .restrict_to_command();
  command.add_flag("direct-io", arguments.publish.use_direct_io,
                   "Bypass this host's page cache for the copy, which is faster for large images");
  command.add_flag("clone", arguments.publish.use_cloning,
                   "Share unchanged blocks with the previous version, if the file system can");
  command.add_flag("immutable", arguments.inspection.is_immutable,
                   "Skip the second pass over SOURCE, which detects a concurrent writer");
  command
      .add_option("threads", kCountValue, arguments.thread_count,
                  "Threads that read and hash; one per core and at least 16 if omitted")
      .restrict_to_command();
  add_recording_options(command, arguments.recording);
  command.add_json_flag();
}

}  // namespace bootcache
