# 1521. Usage by tenant, and the usual variables

**Server time by tenant.** A user could not split a day's bill: no metric named a tenant, and server time had no model.

- *Count on the servers.* They know the model and the exact time, but not the tenant, and a parity job serves several queries.
- *Carry each job's time back through the core.* It would be exact, but every task would hold one more field on the query's path.
- *Charge each answer at its version's median lane time, at the frontend.* We chose this. A request pays one lookup and one atomic addition. It leaves out redundant work,
  and jobs whose answers were too late. Neither of the others was built, and the error was not measured.

A request that fails before it is parsed has no model, and is in no tenant's count.

**OpenTelemetry.** A platform sets its variables for every pod, so one that we cannot follow now turns traces off with a warning. Only our own flag is an error.

**AWS.** `aws-config` follows every kind of profile, but brings the SDK's crates for one command on a laptop. We read static keys, the region and the endpoint from the
two files. For SSO and roles, the error names the command that exports keys. It was tested against a stand-in for S3 only.

**Zones in `status`.** A zone's loss is survivable if the rest hold every model and would be at most 85% busy. That is a little over what a fleet of three zones at 55% comes to.
