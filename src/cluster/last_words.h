// Finds in a daemon's log why it ended.
#pragma once

#include <istream>
#include <string>

namespace ff {

// The last line, or etcd's fatal error, which a stack trace follows. Empty if there is no line.
std::string last_words(std::istream& log);

}  // namespace ff
