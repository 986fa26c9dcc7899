# Accounting for a job's wall time
