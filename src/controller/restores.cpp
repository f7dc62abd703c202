#include "controller/restores.h"

namespace ff {
namespace {

constexpr std::size_t kMostDoubtedBoots = 16;

// Whether `next` has the very folder that `last` had, with nothing put back.
bool has_kept_folder(const AgentRecord& last, const AgentRecord& next) {
  const FolderHistory& folder = next.folder;
  if (folder.is_copy) return false;
  // Earlier releases left no token, and before format 4 counted no runs.
  if (last.folder.own_token == 0) return folder.last_start != 0 || last.run == 0;
  // `last` may have ended before it served.
  return folder.last_start != 0 && folder.found_token != 0 &&
         (folder.found_token == last.folder.own_token ||
          folder.found_token == last.folder.found_token);
}

bool is_on_another_machine(const AgentRecord& last, const AgentRecord& next) {
  return last.folder.boot != next.folder.boot && last.folder.machine != 0 &&
         last.folder.machine != next.folder.machine && !has_kept_folder(last, next);
}

// Whether the machine of `last` has started again since.
bool has_rebooted(const AgentRecord& last, const AgentRecord& next) {
  return last.folder.boot != next.folder.boot && !is_on_another_machine(last, next);
}

bool may_have_lost_holds(const AgentRecord& last, const AgentRecord& next) {
  const FolderHistory& folder = next.folder;
  if (last.holds_nothing || folder.boot.empty() || has_rebooted(last, next)) return false;
  return folder.lacks_holds || is_on_another_machine(last, next) ||
         (folder.last_start < last.incarnation && !has_kept_folder(last, next));
}

// Earlier releases didn't say which machine a doubt was for.
std::vector<Boot> doubted_boots(const AgentRecord& record) {
  const bool is_unnamed = record.doubts_below != 0 && record.doubted_boots.empty();
  return is_unnamed ? std::vector<Boot>(1) : record.doubted_boots;
}

}  // namespace

bool may_have_lost_writes(const AgentRecord& last, const AgentRecord& next, const ClusterMap& map,
                          std::uint64_t run) {
  // Every restore is a full stop.
  if (last.run == run) return false;
  const ServedTerm& served = next.served;
  if (served.map.is_undone_in(map) || next.folder.last_start > last.incarnation) return true;
  const bool knows_every_map = served.record != 0 && served.record == last.served.record &&
                               !map.terms.empty() && map.terms.front().first <= served.map.epoch;
  if (last.run == 0) return !has_kept_folder(last, next);  // Its release kept no record.
  // A folder proves nothing, since its file system may have been rolled back.
  return !knows_every_map;
}

bool may_serve_on(const AgentRecord& last, const AgentRecord& next) {
  // Nothing tells a reboot from a start on an image of a machine that is still running.
  const bool may_be_image = next.folder.boot != last.folder.boot;
  return !last.has_ended &&
         (next.folder.is_copy || next.folder.last_start < last.incarnation || may_be_image);
}

void add_doubt(AgentRecord& record, const FolderHistory& start, RegionId id) {
  std::vector<Boot>& boots = record.doubted_boots = doubted_boots(record);
  const Boot boot = boots.size() < kMostDoubtedBoots ? Boot{start.machine, start.boot} : Boot{};
  if (std::ranges::count(boots, boot) == 0) boots.push_back(boot);
  record.doubts_below = std::max(record.doubts_below, id);
}

void inherit_doubts(const AgentRecord& last, AgentRecord& next, RegionId next_region) {
  const auto has_ended = [&](const Boot& boot) {
    return !boot.id.empty() && boot.id != next.folder.boot &&
           (boot.machine == next.folder.machine ||
            (boot.id == last.folder.boot && has_rebooted(last, next)));
  };
  next.doubted_boots = doubted_boots(last);
  std::erase_if(next.doubted_boots, has_ended);
  next.doubts_below = next.doubted_boots.empty() ? 0 : last.doubts_below;
  if (may_have_lost_holds(last, next)) add_doubt(next, last.folder, next_region);
}

}  // namespace ff
