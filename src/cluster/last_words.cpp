#include "cluster/last_words.h"

#include <nlohmann/json.hpp>

namespace ff {

std::string last_words(std::istream& log) {
  constexpr std::string_view kPrefix = "fairfetch: ";
  std::string last;
  for (std::string line; std::getline(log, line);) {
    if (line.starts_with("panic: ") || line.starts_with("fatal error: ")) return line;
    if (line.empty()) continue;
    last = line.starts_with(kPrefix) ? line.substr(kPrefix.size()) : line;
    const auto entry = nlohmann::json::parse(line, nullptr, false);
    if (!entry.is_object()) continue;
    const auto text = [&](const char* key) {
      return entry.contains(key) && entry[key].is_string() ? entry[key].get<std::string>() : "";
    };
    last = text("error").empty() ? text("msg") : text("msg") + ": " + text("error");
    if (text("level") == "fatal" || text("level") == "panic") return last;
  }
  return last;
}

}  // namespace ff
