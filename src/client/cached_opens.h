// The sealed versions that ff_open_cached keeps open. Engines open each file several times for each
// query. An opening and a closing at the agent cost two round trips, in turn with the process's
// other threads, and the last closing drops the file's cached blocks. See journal/cached-opens.md.
//
// A node's first opening of a name asks a controller too. So once a process has had to open several
// of one folder's files in a row, it opens those that follow them in one call.
#pragma once

#include <map>

#include "client/agent_link.h"
#include "client/lazy_thread.h"

namespace ff {

// Thread-safe.
class CachedOpens {
 public:
  explicit CachedOpens(AgentLink& link) : link_(link) {}

  // The caller becomes one of the handle's users.
  std::shared_ptr<RegionHandle> open(const std::string& name);
  // In a forked child, on its copy of the parent's.
  void disown();

 private:
  struct Opened {
    std::shared_ptr<RegionHandle> handle;
    std::weak_ptr<Attachment> agent;
    NameChanges::Mark since = 0;
    Nanos used_at = 0;  // By the agent's clock.
  };
  // The agent, and the time by its clock. That is kNever if it has gone.
  struct Glance {
    std::shared_ptr<Attachment> agent;
    Nanos now = 0;

    [[nodiscard]] bool confirms(const Opened& opened) const;
  };
  using Names = std::map<std::string, Opened>;

  [[nodiscard]] Glance glance() const;
  // False if it has no room, or keeps no such region.
  bool keep(const std::string& name, const Opened& opened) noexcept;
  // For a name that has just been kept. How many of the next to open, which is mostly none.
  std::size_t count_next(const std::string& folder);
  void open_next(const std::string& name) noexcept;
  // Lets go of what is outdated or idle. False once nothing is left.
  bool sweep() noexcept;
  // Lets go of all that nobody else uses. False if there is none.
  bool let_go_of_idle();
  void let_go(const Names& names);

  AgentLink& link_;
  // A ForkGuard guards these.
  Names names_;
  std::string last_folder_;
  std::size_t openings_in_folder_ = 0;  // In a row.

  LazyThread sweeper_{"ff-opens", [this] { return sweep(); }};
};

}  // namespace ff
