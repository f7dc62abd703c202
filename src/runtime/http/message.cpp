#include "runtime/http/message.h"

#include "protocol/codec.h"

namespace ff {

std::string version_mark() { return fmt::format("v{}-", kWireVersion); }

}  // namespace ff
