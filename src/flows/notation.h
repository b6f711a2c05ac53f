#pragma once

#include "flows/schema.h"
#include "flows/sites.h"

namespace tidecp::flows {

// How a cluster's labels are written for its users: as its schema has them, and a host of a site as
// 10.0.0.1@NAME. An immutable value.
class Notation {
 public:
  Notation(Schema schema, Sites sites) : schema_(schema), sites_(std::move(sites)) {}

  const Schema& schema() const { return schema_; }
  const Sites& sites() const { return sites_; }

  bool is_host(int mode) const { return schema_.is_flows() && mode < kPort; }

  Key parse(int mode, std::string_view text) const;  // Throws kInvalid, with the cause.
  void append(std::string& out, int mode, Key key) const;
  std::string format(int mode, Key key) const;

 private:
  Schema schema_;
  Sites sites_;
};

}  // namespace tidecp::flows
