#include "controller_daemon/seen_commit_exchange.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "daemon/repeat.h"

namespace ff {
namespace {

constexpr const char* kPath = "/mark";

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RollbackCheck::Mark, history, sequence, token, author)

void SeenCommitExchange::serve(AdminServer& admin) const {
  admin.handle(kPath, [this](const Json&) { return Json(ledger_.rollback_check().mark()); });
}

void SeenCommitExchange::start() {
  ask();
  if (config_.controllers.size() == 1) return;
  thread_ = std::jthread([this](const std::stop_token& stop) {
    repeat(config_.timing.lease_ns, stop, [this] { ask(); });
  });
}

void SeenCommitExchange::ask() const {
  RollbackCheck::Marks marks;
  for (std::size_t id = 0; id < config_.controllers.size(); ++id) {
    if (id == controller_) continue;
    try {
      // Stretched timeouts are no reason for a start or a stop to wait longer on one that hangs.
      marks.emplace(id, admin_call(config_.controllers[id].admin, config_.secret, kPath, {},
                                   call_timeout_ns(Timing{})));
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());
    }
  }
  ledger_.heard(marks);
}

}  // namespace ff
