// The calls by which servers are restarted without harm: whether some may be stopped, and the notes
// of one that is saving or loading.
#pragma once

#include <functional>

#include "admin/admin_server.h"
#include "controller/stopping.h"
#include "protocol/last_word.h"

namespace ff {

// `look` gives the situation as of the call or later, and throws FF_UNAVAILABLE if it can't.
void serve_restarts(AdminServer& admin, const std::function<Situation()>& look,
                    std::function<void(const RestartNote&)> take_note);

}  // namespace ff
