clouds:
  lab:
    auth:
      auth_url: http://controller:5000/v3
      username: admin
      password: lab
      project_name: admin
      user_domain_id: default
      project_domain_id: default
