#pragma once

#include "agent/control/agent_options.h"
#include "agent/desktop/desktop_monitor.h"
#include "agent/desktop/desktop_store.h"
#include "cluster/daemon.h"
#include "cluster/membership/agent_identity.h"
#include "common/async/inline_executor.h"
#include "frontend/frontend.h"

namespace bootcache {

class DesktopRegistry;

// What the desktops of one agent share. It outlives them.
struct DesktopContext {
  const AgentOptions& options;
  LocalStorage storage;  // The result of get_desktop_storage.
  Frontend& frontend;
  BaseImageFactory& base_images;
  DesktopMetrics& metrics;
  InlineExecutors& inline_executors;
  SpacePolicy& space_policy;
  JournalProvider& journal_provider;
  WritebackScheduler& writeback_scheduler;
  // The remaining members belong to the main loop.
  Runtime runtime;
  TaskScope& main_scope;
  CatalogReader& catalog;
  AgentIdentity& identity;
  BootHistory& history;
  DesktopRegistry* registry = nullptr;  // The registry sets it.
};

}  // namespace bootcache
