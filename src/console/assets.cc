#include "console/assets.h"

#include <vector>

namespace tidecp::console {

std::string_view Asset::content_type() const {
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".svg")) return "image/svg+xml";
  return "text/html; charset=utf-8";
}

std::span<const Asset> assets() {
  static const std::vector<Asset> all = {
#include "assets.inc"
  };
  return all;
}

}  // namespace tidecp::console
