#include "runtime/open_times.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/pack.h"
#include "base/parallel.h"
#include "runtime/http/admin_client.h"

namespace ff {
namespace {

constexpr const char* kPath = "/opened";
constexpr std::size_t kCallers = 32;

using Pairs = std::vector<std::pair<FullRegionId, std::int64_t>>;

std::string encode(const OpenTimes::Times& times) {
  return pack(Pairs(times.begin(), times.end()));
}

OpenTimes::Times decode(std::string_view bytes) {
  const auto pairs = unpack<Pairs>(bytes);
  return {pairs.begin(), pairs.end()};
}

// True if that changed anything.
bool take_later(OpenTimes::Times& known, const OpenTimes::Times& news) {
  bool has_changed = false;
  for (const auto& [region, time] : news) {
    std::int64_t& latest = known[region];
    has_changed |= std::exchange(latest, std::max(latest, time)) < time;
  }
  return has_changed;
}

}  // namespace

OpenTimes::OpenTimes(std::filesystem::path file) : file_(std::move(file)) {
  std::ifstream in(file_, std::ios::binary);
  try {
    if (in) times_ = decode((std::ostringstream() << in.rdbuf()).str());
  } catch (const std::exception& error) {
    spdlog::warn("{} is ignored: {}", file_.string(), error.what());
  }
}

void OpenTimes::add(const Times& times) {
  const std::scoped_lock lock(mutex_);
  is_saved_ &= !take_later(times_, times);
}

void OpenTimes::forget_if(const std::function<bool(FullRegionId)>& is_gone) {
  std::unique_lock lock(mutex_);
  Times gone = times_;
  lock.unlock();
  std::erase_if(gone, [&](const auto& entry) { return !is_gone(entry.first); });
  lock.lock();
  for (const auto& [region, time] : gone) times_.erase(region);
}

void OpenTimes::serve(AdminServer& admin, bool is_forgetful) {
  admin.handle(kPath, [this, is_forgetful](const Json& /*request*/) {
    const std::scoped_lock lock(mutex_);
    Json reply = encode(times_);
    const std::int64_t oldest =
        is_forgetful ? std::time(nullptr) - 10 * kCollectionPeriod.count() : 0;
    std::erase_if(times_, [&](const auto& entry) { return entry.second < oldest; });
    return reply;
  });
}

void OpenTimes::save() {
  std::unique_lock lock(mutex_);
  if (std::exchange(is_saved_, true)) return;
  try {
    const std::string bytes = encode(times_);
    lock.unlock();
    write_private_file(file_, bytes);
  } catch (const std::exception& error) {
    spdlog::warn("can't save when regions were opened: {}", error.what());
    if (!lock) lock.lock();
    is_saved_ = false;
  }
}

OpenTimes::Times ask_open_times(const ClusterConfig& config, bool asks_controllers_too) {
  const std::size_t nodes = config.nodes.size();
  OpenTimes::Times all;
  std::mutex mutex;
  parallel_for(nodes + (asks_controllers_too ? config.controllers.size() : 0), kCallers,
               [&](std::size_t at) {
                 const std::string& address =
                     at < nodes ? config.nodes[at].admin : config.controllers[at - nodes].admin;
                 try {
                   const Json reply =
                       admin_call(address, config.secret, kPath, {}, call_timeout_ns(Timing{}));
                   const auto times = decode(reply.get<std::string>());
                   const std::scoped_lock lock(mutex);
                   take_later(all, times);
                 } catch (const Error& error) {
                   spdlog::debug("{}", error.what());
                 }
               });
  return all;
}

}  // namespace ff
