#pragma once

#include <boost/url/url_view.hpp>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "serve/access.h"
#include "serve/arguments.h"
#include "serve/body.h"
#include "serve/exchange.h"
#include "serve/json.h"
#include "serve/version_service.h"

namespace tidecp::serve {

// A request whose target has been decoded. Its getters throw kInvalid, naming the argument.
class Call {
 public:
  // Throws kInvalid if the target is malformed. Borrows the exchange.
  explicit Call(Exchange& exchange);

  Exchange& exchange() { return exchange_; }

  const Caller& caller() const { return caller_; }
  void set_caller(Caller caller) { caller_ = std::move(caller); }

  // Whether the path is like "/v1/versions/{version}". If so, its parts become arguments. A part
  // such as "{mode=hour}" matches only that value.
  bool match(std::string_view pattern);

  // Checks the query against the arguments that the route takes, which may then be read.
  void accept(Arguments taken);
  bool takes(const std::string& name) const;

  // An argument from the path or the query. list() gives the items of all its repeats.
  std::optional<std::string> text(const std::string& name) const;
  std::vector<std::string> list(const std::string& name) const;
  std::optional<uint64_t> integer(const std::string& name, uint64_t least = 0,
                                  uint64_t most = UINT64_MAX) const;
  std::optional<double> real(const std::string& name, double least, double most) const;
  bool flag(const std::string& name) const;

  // Checks the body against what the route takes. The server calls it on the route's thread.
  void accept_body();
  const Body& body() const { return body_; }  // Its fields are those of with_body().

  // The version that the path and the arguments of_a_read() ask for.
  Query query() const;

  void reply(const json::value& document, int status = 200);

  // Replies with a list of that name and then the `other` members, a piece at a time, so its length
  // takes no memory. `next` gives each item and then nothing. It must own what it uses.
  void reply_with_list(std::string_view name, std::function<std::optional<json::value>()> next,
                       const json::object& other = {});

  // Sets the headers of a reply that carries model data, and returns the staleness that they state.
  // Call it last, so that the time spent on the reply is counted.
  Staleness stamp(const View& view) { return stamp(view.info().version, view.staleness()); }
  Staleness stamp(Version version, Staleness staleness);
  void reply(const View& view, const json::value& document);

 private:
  using PathArguments = std::map<std::string, std::string>;

  void insist_on_taking(const std::string& name) const;

  Exchange& exchange_;
  Caller caller_;
  boost::urls::url_view
      url_;  // Its query is decoded on demand, which could take 50 times its size.
  std::vector<std::string> path_;
  PathArguments path_arguments_;
  Arguments taken_;
  Body body_;
};

}  // namespace tidecp::serve
