#include "controller_daemon/restart_calls.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "server_daemon/restart_notes.h"

namespace ff {
namespace {

std::set<ServerId> checked(const ClusterMap& map, const std::vector<std::uint64_t>& ids) {
  if (ids.empty()) fail(FF_INVALID, "name some servers, or a rack");
  for (const std::uint64_t id : ids) {
    if (id >= map.servers.size()) fail(FF_NOT_FOUND, "there is no server {}", id);
  }
  return {ids.begin(), ids.end()};
}

std::string objection(const Situation& now, std::vector<std::uint64_t> ids,
                      const std::string& rack) {
  const std::size_t named = ids.size();
  for (std::size_t id = 0; !rack.empty() && id < now.map.servers.size(); ++id) {
    if (now.map.servers[id].rack == rack) ids.push_back(id);
  }
  if (!rack.empty() && ids.size() == named) fail(FF_NOT_FOUND, "there is no rack '{}'", rack);
  return why_not_to_stop(now, checked(now.map, ids));
}

std::vector<std::uint64_t> parse_ids(const std::string& list) {
  std::vector<std::uint64_t> ids;
  for (const auto& word : absl::StrSplit(list, ',')) {
    if (!absl::SimpleAtoi(word, &ids.emplace_back())) fail(FF_NOT_FOUND, "that is no list of ids");
  }
  return ids;
}

}  // namespace

void serve_restarts(AdminServer& admin, const std::function<Situation()>& look,
                    std::function<void(const RestartNote&)> take_note) {
  admin.handle("/server/ok_to_stop", [look](const Json& request) {
    return objection(look(), request.at("servers"), request.at("rack"));
  });
  admin.handle_question("/ok-to-stop/servers/", [look](const std::string& list) {
    return objection(look(), parse_ids(list), "");
  });
  admin.handle_question("/ok-to-stop/rack/",
                        [look](const std::string& rack) { return objection(look(), {}, rack); });
  admin.handle(kUnrestPath, [look](const Json& /*request*/) { return why_not_at_rest(look()); });
  admin.handle(kRestartNotePath, [take_note = std::move(take_note)](const Json& note) {
    take_note(
        {note.at("server"), note.at("saved_incarnation"), note.at("wait_ns"), note.at("shards")});
    return Json::object();
  });
}

}  // namespace ff
