#include <fmt/ranges.h>

#include <boost/json/value_to.hpp>

#include "access/tokens.h"
#include "base/error.h"
#include "env/os/credentials.h"
#include "flows/timestamp.h"
#include "tools/cli/client_options.h"
#include "tools/cli/end_options.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

struct TokensOptions {
  ClientOptions client;
  std::string name;
  std::string role;
  Filters limits;

  client::Cluster cluster() const {
    if (client.urls.empty()) throw Error(Code::kInvalid, "--url is required");
    return client.cluster();
  }
  std::string target() const { return "/v1/tokens/" + client::percent_encode(name); }
};

void print(const boost::json::value& document) {
  std::vector<TableRow> rows = {{"name", "role", "state", "created", "until", "sites"}};
  for (const auto& token : document.at("tokens").as_array()) {
    const boost::json::value* const until = token.as_object().if_contains("until");
    const boost::json::value* const sites = token.as_object().if_contains("sites");
    rows.push_back(
        {plain(token.at("name")), plain(token.at("role")), plain(token.at("state")),
         os::date_of(token.at("created").to_number<int64_t>()),
         until ? flows::format_timestamp(until->to_number<uint64_t>()) : "-",
         sites ? fmt::to_string(fmt::join(boost::json::value_to<TableRow>(*sites), ",")) : "all"});
  }
  print_table(rows, rows.front().size());
}

// The secret is made here, so that a request which is repeated adds the same token.
void add(const TokensOptions& options) {
  const std::string secret = access::new_secret(options.name);
  options.cluster().change(
      "POST",
      fmt::format("{}?role={}&sha256={}{}", options.target(), client::percent_encode(options.role),
                  access::hash_of(secret), arguments_of(options.limits)));
  fmt::print("{}\n", secret);
}

void list(const TokensOptions& options) { print(options.cluster().get_json("/v1/tokens")); }

void revoke(const TokensOptions& options) {
  const boost::json::value reply = options.cluster().change("DELETE", options.target()).json();
  const boost::json::value* unconfirmed = reply.as_object().if_contains("unconfirmed");
  if (unconfirmed == nullptr || unconfirmed->as_array().empty()) {
    fmt::print("The token of {} is revoked.\n", options.name);
    return;
  }
  fmt::print(
      "The token of {} is revoked, but the nodes {} have not confirmed that. One that is cut off "
      "takes the token for reads for up to 15 minutes more, unless you restart it.\n",
      options.name, plain(*unconfirmed));
}

void reinstate(const TokensOptions& options, bool all) {
  const std::string only = all ? "" : "?name=" + client::percent_encode(options.name);
  print(options.cluster().change("POST", "/v1/reinstate-tokens" + only).json());
}

}  // namespace

void add_tokens_command(CLI::App& app) {
  const auto options = std::make_shared<TokensOptions>();
  CLI::App* tokens = app.add_subcommand("tokens", "Add, list or revoke personal tokens");
  tokens->require_subcommand(1);
  options->client.add_to(*tokens);
  const auto subcommand = [&](const char* name, const char* purpose) {
    CLI::App* command = tokens->add_subcommand(name, purpose);
    options->client.add_to(*command);
    return command;
  };

  CLI::App* command = subcommand("add", "Make a token, and print it this once");
  command->add_option("name", options->name, "Whose it is")->required();
  command->add_option("--role", options->role, "read, ingest, analyst or admin")->required();
  command
      ->add_option("--site", options->limits["site"],
                   "Only for these sites; repeat it, or use commas")
      ->allow_extra_args(false);
  command->add_option("--until", options->limits["until"], "A time, or a span such as 36h or 90d")
      ->expected(1)
      ->allow_extra_args(false);
  command->callback([options] { add(*options); });

  subcommand("list", "List the tokens, without their secrets")->callback([options] {
    list(*options);
  });

  command = subcommand("revoke", "End a token for good");
  command->add_option("name", options->name, "Whose it is")->required();
  command->callback([options] { revoke(*options); });

  command = subcommand("reinstate", "Honour tokens again that a resume or restore has suspended");
  const CLI::Option* name = command->add_option("name", options->name, "Only this one [all]");
  command->callback([options, name] { reinstate(*options, name->count() == 0); });
}

}  // namespace tidecp::cli
